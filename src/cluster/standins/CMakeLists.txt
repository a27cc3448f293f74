layercast_part(standins USES layercast::layout layercast::scenario TESTS_USE layercast::receiver)
