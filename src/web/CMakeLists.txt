layercast_part(web USES layercast::results layercast::planner PkgConfig::httplib)
