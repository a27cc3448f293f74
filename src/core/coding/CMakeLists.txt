layercast_part(coding USES layercast::field PkgConfig::sodium TESTS_USE PkgConfig::isal)
