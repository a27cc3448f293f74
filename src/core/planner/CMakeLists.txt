layercast_part(planner USES layercast::scenario TESTS_USE layercast::phone)
