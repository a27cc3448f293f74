layercast_part(simulation USES layercast::planner layercast::results)
