layercast_part(results USES layercast::phone SQLiteCpp PkgConfig::xxhash PkgConfig::zstd)
