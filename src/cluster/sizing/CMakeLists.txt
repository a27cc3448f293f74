layercast_part(sizing USES layercast::receiver layercast::feed layercast::store layercast::planner)
