layercast_part(scenario USES layercast::coding layercast::channel tomlplusplus::tomlplusplus nlohmann_json::nlohmann_json)
