layercast_part(field USES layercast::base PkgConfig::isal)
