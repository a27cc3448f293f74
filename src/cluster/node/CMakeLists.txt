layercast_part(node USES layercast::net layercast::scenario prometheus-cpp::core PkgConfig::httplib)
