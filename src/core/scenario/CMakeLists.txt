# Receivers use run_settings.cpp and the schema, so those files call none of toml++, fmt, libcsv
# and libpcap.
layercast_part(scenario USES layercast::coding layercast::channel
  fmt::fmt nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus ${CSV_LIBRARY} ${PCAP_LIBRARY})
