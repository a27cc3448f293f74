# Receivers use run_settings.cpp and the schema, so those files call neither toml++ nor fmt.
layercast_part(scenario USES layercast::coding layercast::channel
  fmt::fmt nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus)
