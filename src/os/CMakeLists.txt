layercast_part(os USES layercast::base)
