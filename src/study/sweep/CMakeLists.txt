layercast_part(sweep USES layercast::simulation)
