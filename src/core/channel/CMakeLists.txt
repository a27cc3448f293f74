layercast_part(channel USES layercast::base)
