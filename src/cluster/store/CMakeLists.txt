layercast_part(store USES layercast::node layercast::results nlohmann_json::nlohmann_json
               PkgConfig::httplib)
