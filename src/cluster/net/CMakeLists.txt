layercast_part(net USES layercast::layout Asio OpenSSL::SSL PkgConfig::isal spdlog::spdlog
               TESTS_USE layercast::node)
target_compile_definitions(layercast_net PUBLIC LAYERCAST_VERSION="${PROJECT_VERSION}")
