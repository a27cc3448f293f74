layercast_part(planner USES layercast::scenario)
