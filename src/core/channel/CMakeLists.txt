layercast_part(channel USES layercast::timeline)
