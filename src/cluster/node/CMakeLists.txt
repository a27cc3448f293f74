layercast_part(node USES layercast::net layercast::scenario prometheus-cpp::core
               TESTS_USE PkgConfig::httplib)
