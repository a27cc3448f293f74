layercast_part(results USES layercast::phone SQLiteCpp PkgConfig::zstd)
