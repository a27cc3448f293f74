layercast_part(net USES layercast::layout OpenSSL::SSL spdlog::spdlog TESTS_USE layercast::node)
