layercast_part(field USES layercast::base TESTS_USE PkgConfig::isal)
