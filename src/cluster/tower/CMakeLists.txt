layercast_part(tower USES layercast::feed layercast::store layercast::planner layercast::evidence)
