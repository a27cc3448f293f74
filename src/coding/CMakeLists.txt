layercast_part(coding USES layercast::field PkgConfig::xxhash)
