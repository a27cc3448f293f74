layercast_part(coding USES layercast::field TESTS_USE PkgConfig::isal)
