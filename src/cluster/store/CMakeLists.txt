layercast_part(store USES layercast::feed layercast::results nlohmann_json::nlohmann_json
               PkgConfig::httplib)
