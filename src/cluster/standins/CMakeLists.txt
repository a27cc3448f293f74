layercast_part(standins USES layercast::layout TESTS_USE layercast::receiver)
