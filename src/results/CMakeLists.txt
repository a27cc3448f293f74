layercast_part(results USES layercast::os layercast::phone SQLiteCpp PkgConfig::xxhash PkgConfig::zstd)
