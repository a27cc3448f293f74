layercast_part(store USES layercast::node nlohmann_json::nlohmann_json PkgConfig::isal)
