layercast_part(results USES layercast::os layercast::phone layercast::planner SQLiteCpp PkgConfig::xxhash PkgConfig::zstd)
