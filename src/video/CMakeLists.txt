layercast_part(video USES layercast::simulation layercast::planner layercast::os)
