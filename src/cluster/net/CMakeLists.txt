layercast_part(net USES layercast::layout OpenSSL::SSL PkgConfig::isal spdlog::spdlog
               TESTS_USE layercast::node)
# Asio picks its allocator by which standard header came first, which differs from file to file.
target_compile_definitions(layercast_net PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
target_compile_definitions(layercast_net PUBLIC LAYERCAST_VERSION="${PROJECT_VERSION}")
